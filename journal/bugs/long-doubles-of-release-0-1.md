# Long doubles that 0.1 stored on another processor

**Found by:** A code review.

**Symptom:** On x86, a `longdouble` array that 0.1 stored on another kind of processor is read as x87
values. It was not reproduced, because that needs two kinds of processor.

**Cause:** 0.1 stored `<f16` for every format. Later releases add a suffix for every format but x87,
so they must take the plain name for x87. A reader on another processor therefore refuses it.

**Why it stays:** The object does not record its producer's processor, and its bytes cannot tell. An
x87 value has six bytes of arbitrary padding, so binary128's 1.0 is also a valid x87 0.0. Refusing
every plain `<f16` would make all long doubles from x86 unreadable.

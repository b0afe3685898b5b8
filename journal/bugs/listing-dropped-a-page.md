# A listing omitted a page after an interrupt

**Found by:** An independent tester (a model).

**Symptom:** It listed 2,029 of 3,000 versions. `list` could likewise omit one name.

**Cause:** The native iterator had advanced when a signal handler raised during the conversion of its page.

**Fix:** The native call appends the page to a list, from which it leaves only once it is converted.

**Cost:** None known.

**Test:** `tests/regressions/clients/test_listing_omits_a_page_after_an_interrupt.py`.

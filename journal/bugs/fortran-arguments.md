# Array components and copied handles in Fortran

**Problem.** `arrays%add("y", particles%y)` stored `particles%x`.

| Dummy argument | What gfortran 12 passes |
| --- | --- |
| `pointer, intent(in)` | The address of `x`, with the right stride. So does gfortran 16. |
| `target`, also with `asynchronous` | A temporary with the right values, which ends with the call |
| `class(*), target` | The address of `x`, with a wrong stride |

No form gives a lasting reference, and a temporary cannot be told from a real contiguous array. Copying
in `add` would silently freeze the data of programs that add once and put at every step. The pointer's
descriptor does reveal the case, by a span that differs from the item size. So `add` leads to a refusal,
and `add_copy` stores by value.

**Pointer dummy arguments (open).** If a program passes on its own pointer dummy argument that refers to
`particles%y`, gfortran 12 gives a `target`, plain or `class(*)` argument consecutive elements, so `put` stores the wrong
ones. Three forms received the right ones, at -O0, -Os and -O2, and none fits. `pointer` refuses arrays without `target`. `bind(c)` needs Fortran
2018, and cannot be type-bound. `contiguous` would copy every section, such as the interior of a field with ghost cells, into a temporary that some
compilers put on the stack. The descriptor that `put` receives does have the element's size as its span, but a procedure cannot read
that of an assumed-shape argument, and passing the argument on resets it. `test_fortran_put_of_a_pointer_to_components.py` is an expected failure.

**Handles.** Assignment copied a raw pointer, and the allocator reused its address. Finalizers and
reference counts miss array constructors and `allocate(source=)`, so handles are ids that are never
reused. The defined assignment is scalar, because an elemental one disables reallocation on assignment.

**`-fno-automatic`.** `recursive` restores automatic variables. But gfortran 12 then crashed on a local
`character(:)` variable, and returned an empty `character(:)` result, so the module has neither.

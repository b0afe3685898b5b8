# Assembles rostrum.f90. Fortran 2008 has neither templates nor assumed rank, so the procedures that
# take an array are repeated for each type and rank. Module files are specific to a compiler, so the
# source is installed and each application compiles it.

set(types "integer(int8)" "integer(int16)" "integer(int32)" "integer(int64)" "real(real32)"
          "real(real64)" "complex(real32)" "complex(real64)")
set(dtypes "|i1" "<i2" "<i4" "<i8" "<f4" "<f8" "<c8" "<c16")

set(parts c_interface.f90 conversions.inc operations.inc batches.inc steps.inc array_procedures.f90.in)
set(part_variables c_interface conversions operations batches steps array_template)
set_directory_properties(PROPERTIES CMAKE_CONFIGURE_DEPENDS "${parts}")
foreach(part variable IN ZIP_LISTS parts part_variables)
  file(READ ${part} ${variable})
endforeach()

foreach(rank RANGE 1 7)
  string(JOIN ", " colons ${colons} ":")
  string(JOIN ", " subscripts ${subscripts} "i(${rank})")
  foreach(type dtype IN ZIP_LISTS types dtypes)
    string(SUBSTRING "${dtype}_rank${rank}" 1 -1 suffix)
    string(CONFIGURE "${array_template}" procedures @ONLY)
    string(APPEND array_procedures "${procedures}")
    foreach(generic add add_copy put get read)
      string(APPEND ${generic}_bindings "    procedure, private :: ${generic}_${suffix}\n"
                                        "    generic :: ${generic} => ${generic}_${suffix}\n")
    endforeach()
    string(APPEND step_read_bindings "    procedure, private :: read_step_${suffix}\n"
                                     "    generic :: read => read_step_${suffix}\n")
  endforeach()
endforeach()

# Options such as -fno-automatic make local variables static, except in recursive procedures. There
# gfortran 12 miscompiles character(:) variables and results, so the module has none.
foreach(variable conversions operations batches steps array_procedures)
  string(REGEX REPLACE "(^|\n)  ((pure )?([a-z]+\\([a-z0-9_]+\\) |logical )?(function|subroutine) )"
         "\\1  recursive \\2" ${variable} "${${variable}}")
endforeach()

configure_file(rostrum.f90.in rostrum.f90 @ONLY)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/rostrum.f90
        DESTINATION ${CMAKE_INSTALL_INCLUDEDIR}/rostrum)

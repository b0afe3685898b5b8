// Writes one step for each argument, in which the rank with that number sets the attribute "time"
// to the step's number. Python cannot modify an attribute.
#include <adios2.h>
#include <mpi.h>

#include <string>

int main(int argc, char** argv) try {
  MPI_Init(&argc, &argv);
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  {
    adios2::ADIOS adios(MPI_COMM_WORLD);
    adios2::IO io = adios.DeclareIO("io");
    io.SetEngine("rostrum");
    io.DefineAttribute<double>("time", 0.0, "", "/", /*allowModification=*/true);
    adios2::Engine engine = io.Open("field.bp", adios2::Mode::Write);
    for (int step = 0; step + 1 < argc; ++step) {
      engine.BeginStep();
      if (rank == std::stoi(argv[step + 1])) {
        io.DefineAttribute<double>("time", step, "", "/", /*allowModification=*/true);
      }
      engine.EndStep();
    }
    engine.Close();
  }
  MPI_Finalize();
} catch (const std::exception&) {
  return 1;
}

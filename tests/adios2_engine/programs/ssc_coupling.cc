// Rank 0 writes 4 x 4 arrays through SSC. Rank 1 inquires and selects them only in the first step,
// and reads row 2, columns 1 and 2, into buffers that stand for the rows 1 and 2.
#include <adios2.h>
#include <mpi.h>

#include <cstdio>
#include <numeric>
#include <string>
#include <vector>

namespace {

constexpr int kVariableCount = 12;

void WriteSteps(adios2::IO io, adios2::Engine engine) {
  std::vector<adios2::Variable<int>> variables(kVariableCount);
  std::vector<int> values(16);
  for (int step = 0; step < 3; ++step) {
    engine.BeginStep();
    for (int index = 0; index < kVariableCount; ++index) {
      const std::string name = "v" + std::to_string(index);
      if (step == 0) variables[index] = io.DefineVariable<int>(name, {4, 4}, {0, 0}, {4, 4});
      std::iota(values.begin(), values.end(), 10000 * step + 100 * index);
      engine.Put(variables[index], values.data(), adios2::Mode::Sync);
    }
    engine.EndStep();
  }
}

void ReadSteps(adios2::IO io, adios2::Engine engine) {
  std::vector<adios2::Variable<int>> variables(kVariableCount);
  while (engine.BeginStep() == adios2::StepStatus::OK) {
    for (int index = 0; index < kVariableCount; ++index) {
      adios2::Variable<int>& variable = variables[index];
      if (!variable) {
        variable = io.InquireVariable<int>("v" + std::to_string(index));
        variable.SetSelection({{2, 1}, {1, 2}});
        variable.SetMemorySelection({{1, 0}, {2, 4}});
      }
      std::vector<int> buffer(8);
      engine.Get(variable, buffer.data(), adios2::Mode::Sync);
      for (const int value : buffer) std::printf("RECORD %d\n", value);
    }
    engine.EndStep();
  }
}

}  // namespace

int main(int argc, char** argv) try {
  MPI_Init(&argc, &argv);
  int rank = 0;
  MPI_Comm communicator = MPI_COMM_NULL;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_split(MPI_COMM_WORLD, rank, 0, &communicator);
  {
    adios2::ADIOS adios(communicator);
    adios2::IO io = adios.DeclareIO("io");
    io.SetEngine("ssc");
    adios2::Engine engine = io.Open("field", rank == 0 ? adios2::Mode::Write : adios2::Mode::Read);
    rank == 0 ? WriteSteps(io, engine) : ReadSteps(io, engine);
    engine.Close();
  }
  MPI_Finalize();
} catch (const std::exception& error) {
  std::puts(error.what());
  return 1;
}

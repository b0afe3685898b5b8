// One side of benchmarks/adios2_field.py. It uses only ADIOS2 and MPI.
//
// Usage: field write|slabs|pencils NAME ENGINE LENGTH STEP_COUNT START_TIME PERIOD PARAMETERS
// Rank 0 prints for each step the first start and the last end of any rank, on CLOCK_MONOTONIC.
#include <adios2.h>
#include <mpi.h>

#include <chrono>
#include <cstdio>
#include <stdexcept>
#include <string>
#include <thread>
#include <vector>

namespace {

using Box = adios2::Box<adios2::Dims>;

double GetTime() {
  return std::chrono::duration<double>(std::chrono::steady_clock::now().time_since_epoch()).count();
}

Box SelectBox(size_t rank, const adios2::Dims& grid, size_t length) {
  Box box{grid, grid};
  for (size_t axis = grid.size(); axis-- > 0; rank /= grid[axis]) {
    box.second[axis] = length / grid[axis];
    box.first[axis] = rank % grid[axis] * box.second[axis];
  }
  return box;
}

// Calls `function` with each element's index in the box and its value in `step`.
template <typename Function>
void VisitElements(const Box& box, size_t length, size_t step, const Function& function) {
  size_t index = 0;
  for (size_t x = box.first[0]; x < box.first[0] + box.second[0]; ++x) {
    for (size_t y = box.first[1]; y < box.first[1] + box.second[1]; ++y) {
      for (size_t z = box.first[2]; z < box.first[2] + box.second[2]; ++z) {
        const size_t position = ((step * length + x) * length + y) * length + z;
        function(index++, static_cast<double>(position * 0x9e3779b97f4a7c15 >> 11));
      }
    }
  }
}

void SleepUntil(double time) {
  std::this_thread::sleep_for(std::chrono::duration<double>(time - GetTime()));
}

void RunSide(const std::vector<std::string>& arguments) {
  const std::string& role = arguments.at(1);
  const size_t length = std::stoul(arguments.at(4));
  const std::map<std::string, adios2::Dims> grids{
      {"write", {2, 3, 4}}, {"slabs", {8, 1, 1}}, {"pencils", {1, 2, 4}}};
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  const Box box = SelectBox(rank, grids.at(role), length);
  std::vector<double> cells(box.second[0] * box.second[1] * box.second[2]);

  adios2::ADIOS adios(MPI_COMM_WORLD);
  adios2::IO io = adios.DeclareIO("field");
  io.SetEngine(arguments.at(3));
  io.SetParameters(arguments.at(8));
  const bool is_writer = role == "write";
  if (is_writer) io.DefineVariable<double>("c", {length, length, length}, box.first, box.second);
  adios2::Engine engine =
      io.Open(arguments[2], is_writer ? adios2::Mode::Write : adios2::Mode::Read);
  std::vector<double> start_times;
  std::vector<double> end_times;
  const double period = std::stod(arguments.at(7));
  for (size_t step = 0; step < std::stoul(arguments.at(5)); ++step) {
    if (is_writer)
      VisitElements(box, length, step, [&](size_t i, double value) { cells[i] = value; });
    const double step_time = std::stod(arguments.at(6)) + period * step;
    SleepUntil(step_time);
    start_times.push_back(GetTime());
    if (engine.BeginStep() != adios2::StepStatus::OK) throw std::runtime_error("a step is missing");
    adios2::Variable<double> variable = io.InquireVariable<double>("c");
    variable.SetSelection(box);
    if (is_writer) {
      engine.Put(variable, cells.data());
    } else {
      engine.Get(variable, cells.data());
    }
    engine.EndStep();
    end_times.push_back(GetTime());
    SleepUntil(step_time + 0.7 * period);  // Generating and checking would slow the transfer.
    if (is_writer) continue;
    VisitElements(box, length, step, [&](size_t index, double value) {
      if (cells[index] != value) throw std::runtime_error("an element is wrong");
    });
  }
  engine.Close();
  const int step_count = start_times.size();
  MPI_Allreduce(MPI_IN_PLACE, start_times.data(), step_count, MPI_DOUBLE, MPI_MIN, MPI_COMM_WORLD);
  MPI_Allreduce(MPI_IN_PLACE, end_times.data(), step_count, MPI_DOUBLE, MPI_MAX, MPI_COMM_WORLD);
  for (int step = 0; step < step_count && rank == 0; ++step) {
    std::printf("%.6f %.6f\n", start_times[step], end_times[step]);
  }
}

}  // namespace

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  RunSide({argv, argv + argc});
  MPI_Finalize();
}

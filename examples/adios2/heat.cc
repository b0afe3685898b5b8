// Solves the heat equation on a periodic square, which the MPI ranks divide into strips. It is an
// ordinary ADIOS2 program: the XML file in its argument selects the engine.
#include <adios2.h>
#include <mpi.h>

#include <cmath>
#include <iostream>
#include <vector>

namespace {

constexpr size_t kLength = 128;
constexpr double kDiffusionNumber = 0.2;
constexpr int kOutputCount = 10;
constexpr int kIterationsPerOutput = 10;

// One rank's rows, between two ghost rows.
class Strip {
 public:
  Strip(int rank, int size)
      : previous_rank_((rank + size - 1) % size),
        next_rank_((rank + 1) % size),
        first_row_(kLength * rank / size),
        row_count_(kLength * (rank + 1) / size - first_row_),
        cells_((row_count_ + 2) * kLength) {
    for (size_t row = 0; row < row_count_; ++row) {
      for (size_t column = 0; column < kLength; ++column) {
        const double phase = 2 * M_PI * static_cast<double>(first_row_ + row + column) / kLength;
        cells_[(row + 1) * kLength + column] = std::cos(phase) + std::cos(4 * phase);
      }
    }
  }

  adios2::Box<adios2::Dims> GetSelection() const {
    return {{first_row_, 0}, {row_count_, kLength}};
  }
  adios2::Box<adios2::Dims> GetMemorySelection() const {
    return {{1, 0}, {row_count_ + 2, kLength}};
  }
  const double* data() const { return cells_.data(); }

  void Advance() {
    ExchangeRow(1, previous_rank_, row_count_ + 1, next_rank_);
    ExchangeRow(row_count_, next_rank_, 0, previous_rank_);
    const std::vector<double> old = cells_;
    for (size_t row = kLength; row <= row_count_ * kLength; row += kLength) {
      for (size_t column = 0; column < kLength; ++column) {
        const double neighbors = old[row - kLength + column] + old[row + kLength + column] +
                                 old[row + (column + 1) % kLength] +
                                 old[row + (column + kLength - 1) % kLength];
        cells_[row + column] += kDiffusionNumber * (neighbors - 4 * old[row + column]);
      }
    }
  }

 private:
  void ExchangeRow(size_t sent_row, int destination, size_t received_row, int source) {
    MPI_Sendrecv(&cells_[sent_row * kLength], kLength, MPI_DOUBLE, destination, 0,
                 &cells_[received_row * kLength], kLength, MPI_DOUBLE, source, 0, MPI_COMM_WORLD,
                 MPI_STATUS_IGNORE);
  }

  const int previous_rank_;
  const int next_rank_;
  const size_t first_row_;
  const size_t row_count_;
  std::vector<double> cells_;
};

void Simulate(const std::string& configuration_path) {
  int rank = 0;
  int size = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  Strip strip(rank, size);

  adios2::ADIOS adios(configuration_path, MPI_COMM_WORLD);
  adios2::IO io = adios.DeclareIO("output");
  adios2::Variable<double> temperature = io.DefineVariable<double>("T", {kLength, kLength});
  temperature.SetSelection(strip.GetSelection());
  temperature.SetMemorySelection(strip.GetMemorySelection());
  adios2::Engine engine = io.Open("heat.bp", adios2::Mode::Write);
  for (int output = 0; output < kOutputCount; ++output) {
    engine.BeginStep();
    engine.Put(temperature, strip.data());
    engine.EndStep();
    for (int iteration = 0; iteration < kIterationsPerOutput; ++iteration) strip.Advance();
  }
  engine.Close();
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 2) {
    std::cerr << "Usage: heat ADIOS2_XML_FILE\n";
    return 2;
  }
  MPI_Init(&argc, &argv);
  Simulate(argv[1]);
  MPI_Finalize();
}

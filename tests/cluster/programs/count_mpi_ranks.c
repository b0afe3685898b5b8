// Prints the number of ranks that take part in a reduction over MPI_COMM_WORLD.

#include <mpi.h>
#include <stdio.h>

int main(int argc, char** argv) {
  // MPI's default error handler aborts the job step.
  MPI_Init(&argc, &argv);
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  int rank_count = 1;
  MPI_Allreduce(MPI_IN_PLACE, &rank_count, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
  if (rank == 0) printf("%d\n", rank_count);
  return MPI_Finalize();
}

// An ordinary ADIOS2 program, which knows nothing of Rostrum. It writes seeded random steps, or
// reads them with seeded random selections and prints all that it sees to OUTPUT.RANK.
//
// Usage: exchange write|append|read NAME KEY=VALUE...
// Keys that begin with a capital letter are engine parameters.
#include <adios2.h>
#if ADIOS2_USE_MPI
#include <mpi.h>
#endif

#include <algorithm>
#include <chrono>
#include <complex>
#include <filesystem>
#include <fstream>
#include <iostream>
#include <list>
#include <numeric>
#include <random>
#include <thread>

namespace {

using adios2::Dims;
using Box = adios2::Box<Dims>;

struct Context {
  std::map<std::string, std::string> options{{"engine", "rostrum"}, {"seed", "1"},
                                             {"steps", "4"},        {"order", "row"},
                                             {"pause_step", "-1"},  {"abort_step", "-1"}};
  size_t rank = 0;
  size_t size = 1;
  adios2::IO io;
  adios2::Engine engine;

  size_t GetNumber(const std::string& name) const { return std::stol(options.at(name)); }
};

size_t CountElements(const Dims& count) {
  size_t product = 1;
  for (const size_t length : count) product *= length;
  return product;
}

std::string FormatDims(const Dims& dimensions) {
  std::string text = "(";
  for (const size_t length : dimensions) text += std::to_string(length) + ",";
  return text + ")";
}

// The test injects its fault once every rank has created its file, and then deletes them.
void PauseAtStep(const Context& context, size_t step) {
  if (step != context.GetNumber("pause_step")) return;
  const std::string path = context.options.at("pause_file") + "." + std::to_string(context.rank);
  std::ofstream(path).put('\n');
  while (std::filesystem::exists(path)) std::this_thread::sleep_for(std::chrono::milliseconds(10));
}

template <typename T>
std::vector<T> GenerateElements(std::mt19937& random, size_t count) {
  std::vector<T> elements(count);
  for (T& element : elements) element = static_cast<T>(static_cast<int>(random() % 20001) - 10000);
  return elements;
}

// Splits `shape` into uneven boxes, of which some are empty.
std::vector<Box> Decompose(std::mt19937& random, const Dims& shape, size_t box_count) {
  std::vector<Box> boxes{{Dims(shape.size()), shape}};
  while (boxes.size() < box_count) {
    Box& first = boxes[random() % boxes.size()];
    Box second = first;
    const size_t axis = random() % shape.size();
    first.second[axis] = random() % (first.second[axis] + 1);
    second.first[axis] += first.second[axis];
    second.second[axis] -= first.second[axis];
    boxes.push_back(second);
  }
  return boxes;
}

Box ChooseGhostCells(std::mt19937& random, const Dims& count) {
  Box memory{count, count};
  for (size_t axis = 0; axis < count.size(); ++axis) {
    memory.first[axis] = random() % 3;
    memory.second[axis] += memory.first[axis] + random() % 3;
  }
  return memory;
}

class Writer {
 public:
  Writer(Context& context, size_t step)
      : context_(context),
        step_(step),
        shared_(context.GetNumber("seed") * 1000 + step),
        own_(shared_() + context.rank) {}

  void WriteStep() {
    PutGlobalArray<double>("mesh/density", {9 + step_, 7, 8});
    PutGlobalArray<float>("plane", {13, 11});
    PutGlobalArray<int8_t>("int8", {31});
    PutGlobalArray<uint16_t>("uint16", {3, 2, 4, 5});
    PutGlobalArray<int64_t>("int64", {40});
    PutGlobalArray<long double>("long double", {5, 4});
    PutGlobalArray<std::complex<double>>("complex", {6, 5});
    PutGlobalArray<char>("char", {12});
    if (step_ % 2 == 1) PutGlobalArray<uint32_t>("odd steps", {17, 3});
    if (context_.options.count("large") != 0) PutLargeBlocks();
    PutIrregularArrays();
    PutValues();
    if (step_ % 2 == 0) context_.engine.PerformPuts();
    context_.engine.EndStep();
  }

 private:
  enum class Method : uint8_t { kDeferred, kSync, kSpan, kDeferredWithGhosts, kSyncWithGhosts };

  Method ChooseMethod(bool may_have_ghosts) {
    return static_cast<Method>(own_() % (may_have_ghosts ? 5 : 3));
  }

  template <typename T>
  adios2::Variable<T> Define(const std::string& name, const Dims& shape, const Box& box = {}) {
    const adios2::Variable<T> variable = context_.io.InquireVariable<T>(name);
    return variable ? variable : context_.io.DefineVariable<T>(name, shape, box.first, box.second);
  }

  template <typename T>
  void PutBlock(adios2::Variable<T> variable, const Box& box, Method method) {
    variable.SetSelection(box);
    if (CountElements(box.second) == 0) method = Method::kDeferred;
    if (method == Method::kSpan) {
      auto span = context_.engine.Put(variable, true, T{7});
      // BP5 reports the size of an earlier step's span.
      if (context_.engine.Type() == "Rostrum" && span.size() != CountElements(box.second)) {
        throw std::logic_error("the span has a wrong size");
      }
      const std::vector<T> elements = GenerateElements<T>(own_, CountElements(box.second) / 2);
      std::copy(elements.begin(), elements.end(), span.data());
      return;
    }
    const Box memory = method > Method::kSpan ? ChooseGhostCells(own_, box.second) : Box{};
    const auto elements = std::make_shared<std::vector<T>>(GenerateElements<T>(
        own_, CountElements(memory.second.empty() ? box.second : memory.second)));
    buffers_.push_back(elements);
    variable.SetMemorySelection(memory);
    const bool is_deferred = method == Method::kDeferred || method == Method::kDeferredWithGhosts;
    context_.engine.Put(variable, elements->data(),
                        is_deferred ? adios2::Mode::Deferred : adios2::Mode::Sync);
    variable.SetMemorySelection();
    // BP5 also copies a deferred block with a memory selection at once.
    if (method != Method::kDeferred) std::fill(elements->begin(), elements->end(), T{});
  }

  template <typename T>
  void PutGlobalArray(const std::string& name, const Dims& shape) {
    adios2::Variable<T> variable = Define<T>(name, shape, {Dims(shape.size()), shape});
    variable.SetShape(shape);
    for (const Box& box : Decompose(shared_, shape, 3 * context_.size)) {
      // BP5 applies a memory selection in the order of the language, not in that of the IO.
      const bool may_have_ghosts = context_.options.at("order") == "row";
      if (shared_() % context_.size == context_.rank)
        PutBlock(variable, box, ChooseMethod(may_have_ghosts));
    }
  }

  // An engine does not copy a deferred block of over 4 MiB at the Put, unless it has ghost cells.
  void PutLargeBlocks() {
    const Dims shape{2 * context_.size, 600, 900};
    for (size_t index = 0; index < 2; ++index) {
      const Box box{{2 * context_.rank + index, 0, 0}, {1, shape[1], shape[2]}};
      PutBlock(Define<int64_t>("large", shape, box), box,
               index == 0 ? Method::kDeferred : Method::kDeferredWithGhosts);
    }
  }

  void PutIrregularArrays() {
    const size_t rank = context_.rank;
    for (size_t index = 0; index < 1 + rank % 2; ++index) {
      const Dims count{1 + own_() % 5, 1 + own_() % 4};
      PutBlock(Define<int32_t>("local", {}, {{}, count}), {{}, count}, ChooseMethod(false));
    }
    const Box rows{{}, {1 + own_() % 5, 3}};
    if (context_.options.at("order") == "row") {
      PutBlock(Define<double>("joined", {adios2::JoinedDim, 3}, rows), rows, ChooseMethod(false));
    }
    const Box sparse{{4 * rank + 1}, {2}};
    PutBlock(Define<int16_t>("gaps", {4 * context_.size}, sparse), sparse, ChooseMethod(false));
    // BP5 has no rule for overlaps, so the blocks agree.
    const Box overlapping{{2 * rank}, {5}};
    std::vector<uint64_t> indexes(5);
    std::iota(indexes.begin(), indexes.end(), 2 * rank);
    context_.engine.Put(Define<uint64_t>("overlaps", {2 * context_.size + 3}, overlapping),
                        indexes.data(), adios2::Mode::Sync);
  }

  void PutValues() {
    adios2::IO& io = context_.io;
    const std::string label = "step " + std::to_string(step_);
    if (context_.rank == context_.size - 1) {
      context_.engine.Put(Define<double>("time", {}), 0.5 * step_);
      context_.engine.Put(Define<std::string>("label", {}), label);
      io.DefineAttribute<std::string>("last rank", "yes");
    }
    context_.engine.Put(Define<int32_t>("per rank", {adios2::LocalValueDim}),
                        static_cast<int32_t>(100 * step_ + context_.rank));
    const std::vector<double> spacing{0.25, 0.5, 1};
    const std::vector<std::string> axes{"x", "", "z"};
    io.DefineAttribute<double>("spacing", spacing.data(), spacing.size());
    io.DefineAttribute<std::string>("axes", axes.data(), axes.size());
    io.DefineAttribute<std::string>("unit", "kg", "mesh/density");
    io.DefineAttribute<uint64_t>("modified", step_, "", "/", true);
  }

  Context& context_;
  const size_t step_;
  std::mt19937 shared_;  // Equal on all ranks.
  std::mt19937 own_;
  std::list<std::shared_ptr<void>> buffers_;
};

class Reader {
 public:
  Reader(Context& context, std::ostream& output)
      : context_(context),
        output_(output),
        random_(context.GetNumber("seed") + 100 * context.engine.CurrentStep() + context.rank) {}

  void ReadStep() {
    output_ << "step " << context_.engine.CurrentStep() << "\n";
    for (const auto& [name, info] : context_.io.AvailableAttributes()) PrintInfo(name, info);
    for (const auto& [name, info] : context_.io.AvailableVariables()) {
#define READ_VARIABLE(T) \
  if (info.at("Type") == adios2::GetType<T>()) ReadVariable<T>(name, info);
      ADIOS2_FOREACH_STDTYPE_1ARG(READ_VARIABLE)
#undef READ_VARIABLE
    }
    context_.engine.EndStep();
    for (const auto& print_result : results_) print_result();
    output_.flush();
  }

 private:
  void PrintInfo(const std::string& name, const adios2::Params& info) {
    output_ << name;
    for (const auto& [key, value] : info) output_ << " " << key << "=" << value;
    output_ << "\n";
  }

  template <typename T>
  static auto ToPrintable(const T& value) {
    if constexpr (sizeof(T) == 1) {
      return static_cast<int>(value);
    } else {
      return value;
    }
  }

  // The elements within `box` of an array with `shape` are printed. The others must stay unchanged.
  template <typename T>
  T* AddResult(const std::string& label, Dims shape, Box box) {
    if (context_.options.at("order") != "row") {
      for (Dims* values : {&shape, &box.first, &box.second})
        std::reverse(values->begin(), values->end());
    }
    const auto elements = std::make_shared<std::vector<T>>(CountElements(shape), T{42});
    results_.emplace_back([=] {
      std::vector<T> inside;
      for (size_t index = 0; index < elements->size(); ++index) {
        bool is_inside = true;
        for (size_t axis = shape.size(), rest = index; axis-- > 0; rest /= shape[axis]) {
          is_inside &= rest % shape[axis] - box.first[axis] < box.second[axis];
        }
        if (is_inside) inside.push_back((*elements)[index]);
        if (!is_inside && (*elements)[index] != T{42}) output_ << "changed ghost cell\n";
      }
      output_ << label << ":";
      if (inside.size() > 10000) {
        output_ << std::hash<std::string_view>()(
            {reinterpret_cast<const char*>(inside.data()), inside.size() * sizeof(T)});
        inside.clear();
      }
      for (const T& element : inside) output_ << " " << ToPrintable(element);
      output_ << "\n";
    });
    return elements->data();
  }

  template <typename T>
  T* AddResult(const std::string& label, size_t element_count) {
    return AddResult<T>(label, {element_count}, {{0}, {element_count}});
  }

  adios2::Mode ChooseMode() {
    return random_() % 3 == 0 ? adios2::Mode::Sync : adios2::Mode::Deferred;
  }

  Box ChooseBox(const Dims& shape) {
    Box box{shape, shape};
    for (size_t axis = 0; axis < shape.size(); ++axis) {
      box.first[axis] = random_() % shape[axis];
      box.second[axis] = 1 + random_() % (shape[axis] - box.first[axis]);
    }
    return box;
  }

  template <typename T>
  void ReadVariable(const std::string& name, adios2::Params info) {
    adios2::Variable<T> variable = context_.io.InquireVariable<T>(name);
    adios2::Engine& engine = context_.engine;
    // For this one, BP5 selects the first block at first.
    if (name == "joined") variable.SetSelection({{0, 0}, variable.Shape()});
    output_ << adios2::ToString(variable.ShapeID()) << FormatDims(variable.Count()) << "\n";
    engine.Get(variable, AddResult<T>(name, variable.SelectionSize()), ChooseMode());
    for (const auto& block : engine.BlocksInfo(variable, engine.CurrentStep())) {
      output_ << "block " << block.BlockID << " of " << block.WriterID << FormatDims(block.Start)
              << FormatDims(block.Count) << block.IsReverseDims;
      if (block.IsValue) output_ << " " << ToPrintable(block.Value);
      if (CountElements(block.Count) == 0) {
        info["Min"] = info["Max"] = "";  // BP5 then reports the limits of the type.
      } else if (!block.IsValue && std::is_arithmetic_v<T> && !std::is_same_v<T, char>) {
        output_ << " " << ToPrintable(block.Min) << " " << ToPrintable(block.Max);
      }
      output_ << "\n";
      if (block.IsValue || CountElements(block.Count) == 0) continue;
      variable.SetBlockSelection(block.BlockID);
      engine.Get(variable, AddResult<T>(name + " block", variable.SelectionSize()), ChooseMode());
    }
    PrintInfo(name, info);
    for (int index = 0; index < 4 && variable.ShapeID() == adios2::ShapeID::GlobalArray; ++index) {
      const Box box = ChooseBox(variable.Shape());
      Box memory = ChooseGhostCells(random_, box.second);
      variable.SetSelection(box);
      // BP5 ignores a memory selection if the box is contiguous in a block.
      if (engine.Type() == "Rostrum" && index % 2 == 1) {
        variable.SetMemorySelection(memory);
      } else {
        memory = {Dims(box.first.size()), box.second};
      }
      engine.Get(variable, AddResult<T>(name + " box", memory.second, {memory.first, box.second}),
                 ChooseMode());
      variable.SetMemorySelection();
    }
#if ADIOS2_VERSION >= 21200
    if (variable.ShapeID() == adios2::ShapeID::GlobalArray) {
      const Box box = ChooseBox(variable.Shape());
      engine.Get(variable, AddResult<T>(name + " selection", CountElements(box.second)),
                 adios2::Selection::BoundingBox(box.first, box.second), ChooseMode());
    }
#endif
  }

  Context& context_;
  std::ostream& output_;
  std::mt19937 random_;
  std::vector<std::function<void()>> results_;
};

void WriteSteps(Context& context) {
  for (size_t count = 0; count < context.GetNumber("steps"); ++count) {
    context.engine.BeginStep();
    const size_t step = context.engine.CurrentStep();
    PauseAtStep(context, step);
    if (step == context.GetNumber("abort_step")) return;
    Writer(context, step).WriteStep();
  }
  context.engine.Close();
}

void ReadSteps(Context& context) {
  std::ofstream output(context.options.at("output") + "." + std::to_string(context.rank),
                       std::ios::app);
  while (context.engine.BeginStep() == adios2::StepStatus::OK) {
    const size_t step = context.engine.CurrentStep();
    PauseAtStep(context, step);
    if (step == context.GetNumber("abort_step")) return;
    Reader(context, output).ReadStep();
  }
  context.engine.Close();
}

void RunCommand(adios2::ADIOS& adios, Context& context, const std::vector<std::string>& arguments) {
  for (size_t index = 3; index < arguments.size(); ++index) {
    const size_t separator = arguments[index].find('=');
    context.options[arguments[index].substr(0, separator)] = arguments[index].substr(separator + 1);
  }
  context.io = adios.DeclareIO("exchange", context.options.at("order") == "row"
                                               ? adios2::ArrayOrdering::RowMajor
                                               : adios2::ArrayOrdering::ColumnMajor);
  context.io.SetEngine(context.options.at("engine"));
  for (const auto& [key, value] : context.options) {
    if (std::isupper(key.front()) != 0) context.io.SetParameter(key, value);
  }
  const std::map<std::string, adios2::Mode> modes{{"write", adios2::Mode::Write},
                                                  {"append", adios2::Mode::Append},
                                                  {"read", adios2::Mode::Read}};
  context.engine = context.io.Open(arguments.at(2), modes.at(arguments.at(1)));
  if (arguments[1] == "read") {
    ReadSteps(context);
  } else {
    WriteSteps(context);
  }
}

template <typename... Communicator>
int RunAndReport(Context& context, const std::vector<std::string>& arguments,
                 Communicator... communicator) {
  try {
    adios2::ADIOS adios{communicator...};
    RunCommand(adios, context, arguments);
    return 0;
  } catch (const std::exception& error) {
    std::cerr << error.what() << std::endl;
    return 1;
  }
}

}  // namespace

int main(int argc, char** argv) {
  Context context;
#if ADIOS2_USE_MPI
  MPI_Init(&argc, &argv);
  int rank = 0;
  int size = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  // The engine must use this communicator, whose ranks differ from the launcher's.
  MPI_Comm reversed = MPI_COMM_NULL;
  MPI_Comm_split(MPI_COMM_WORLD, 0, -rank, &reversed);
  context.rank = size - 1 - rank;
  context.size = size;
  const int exit_code = RunAndReport(context, {argv, argv + argc}, reversed);
  MPI_Finalize();  // It returns only if an error has reached every rank.
  return exit_code;
#else
  return RunAndReport(context, {argv, argv + argc});
#endif
}

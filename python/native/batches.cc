#include "batches.h"

#include <nanobind/stl/optional.h>
#include <nanobind/stl/string.h>
#include <nanobind/stl/vector.h>

#include <algorithm>
#include <array>
#include <exception>
#include <map>
#include <stdexcept>

#include "buffers.h"
#include "client/get/batch_get.h"
#include "conversions.h"

namespace rostrum::python {
namespace {

// Builds the package's VersionInfo and Object instances for one batch. Going through tuples and
// Python functions would take longer than reading a small object.
class BatchExporter {
 public:
  nb::object ExportVersion(const VersionInfo& info) {
    return CreateInstance(info_class_, info, {});
  }

  // `name` is null, or the object's name. Its hash is probably cached, unlike that of a new string.
  nb::object ExportVersion(const Object& object, nb::handle name) {
    return CreateInstance(object_class_, object.info, name, ExportData(object));
  }

 private:
  template <typename... Data>
  nb::object CreateInstance(nb::handle type, const VersionInfo& info, nb::handle name,
                            const Data&... data) {
    if (info.lineage) return type(*decode_info_fields_(ExportInfo(info)), data...);
    nb::list replicas;
    for (const ReplicaInfo& replica : info.replicas) {
      nb::object& instance = replicas_[replica.node];
      if (!instance.is_valid()) instance = replica_class_(replica.node, replica.rack);
      replicas.append(instance);
    }
    // The generated __init__ of a dataclass does the same, in twice the time.
    const std::array<nb::object, 10 + sizeof...(Data)> values = {
        name.is_valid() ? nb::borrow(name) : nb::cast(info.name),
        nb::cast(info.version),
        nb::cast(info.step),
        nb::cast(info.size),
        nb::cast(info.checksum),
        info.attributes.empty() ? nb::dict() : decode_json_object_(info.attributes),
        replicas,
        nb::none(),
        protection_,
        nb::cast(info.run),
        data...};
    const nb::tuple& field_names = sizeof...(Data) == 0 ? info_fields_ : object_fields_;
    if (field_names.size() != values.size()) throw std::logic_error("VersionInfo has other fields");
    nb::object instance =
        nb::steal(PyType_GenericAlloc(reinterpret_cast<PyTypeObject*>(type.ptr()), 0));
    if (!instance.is_valid()) throw nb::python_error();
    for (size_t index = 0; index < values.size(); ++index) {
      nb::setattr(instance, field_names[index], values[index]);
    }
    nb::setattr(instance, timings_field_, nb::none());  // It is keyword-only.
    return instance;
  }

  nb::object ExportData(const Object& object) {
    if (object.kind == PayloadKind::kBytes) {
      PyObject* const view = PyMemoryView_FromObject(ExportPayload(object).ptr());
      if (view == nullptr) throw nb::python_error();
      return nb::steal(view);
    }
    if (std::ranges::any_of(object.arrays,
                            [](const auto& array) { return array.block.has_value(); })) {
      return decode_payload_(ExportPayload(object));  // A name can have several blocks.
    }
    // decode_payload checks the first array of each dtype, and the others reuse its result.
    if (!std::ranges::all_of(object.arrays, [this](const auto& array) { return IsKnown(array); })) {
      nb::object data = decode_payload_(ExportPayload(object));
      RecordDtypes(object, data);
      return data;
    }
    if (object.kind == PayloadKind::kArray) {
      return ExportArray(object.arrays.front(), ExportSingleArrayBuffer(object));
    }
    nb::dict arrays;
    std::vector<ExportedBuffer> buffers = ExportArrayBuffers(object);
    for (size_t index = 0; index < buffers.size(); ++index) {
      const ArrayView& array = object.arrays[index];
      arrays[names_.at(array.name)] = ExportArray(array, std::move(buffers[index]));
    }
    return arrays;
  }

  bool IsKnown(const ArrayView& array) const {
    return !array.is_column_major && names_.contains(array.name) &&
           dtypes_.contains({array.dtype, array.item_size});
  }

  void RecordDtypes(const Object& object, const nb::object& data) {
    // The field names of a structured dtype are mutable, so arrays do not share one.
    const auto record_dtype = [this](const ArrayView& array, nb::handle name, nb::handle value) {
      const nb::object dtype = value.attr("dtype");
      if (!dtype.attr("names").is_none()) return;
      if (nb::cast<uint64_t>(dtype.attr("itemsize")) != array.item_size) return;
      names_[array.name] = nb::borrow(name);
      dtypes_[{array.dtype, array.item_size}] = dtype;
    };
    if (object.kind == PayloadKind::kArray) {
      return record_dtype(object.arrays.front(), nb::str(""), data);
    }
    size_t index = 0;
    for (const auto& [name, value] : nb::borrow<nb::dict>(data)) {
      record_dtype(object.arrays[index++], name, value);
    }
  }

  nb::object ExportArray(const ArrayView& array, ExportedBuffer buffer) {
    if (array.shape != last_shape_ || !last_shape_tuple_.is_valid()) {
      last_shape_ = array.shape;
      last_shape_tuple_ = nb::tuple(nb::cast(array.shape));
    }
    return ndarray_class_(last_shape_tuple_, dtypes_.at({array.dtype, array.item_size}),
                          std::move(buffer));
  }

  const nb::module_ objects_ = nb::module_::import_("rostrum.objects");
  const nb::object info_class_ = objects_.attr("VersionInfo");
  const nb::object object_class_ = objects_.attr("Object");
  const nb::tuple info_fields_{info_class_.attr("__match_args__")};
  const nb::tuple object_fields_{object_class_.attr("__match_args__")};
  const nb::object replica_class_ = objects_.attr("Replica");
  const nb::object decode_info_fields_ = objects_.attr("decode_info_fields");
  const nb::object decode_json_object_ = objects_.attr("decode_json_object");
  const nb::object decode_payload_ =
      nb::module_::import_("rostrum._payload").attr("decode_payload");
  const nb::object ndarray_class_ = nb::module_::import_("numpy").attr("ndarray");
  const nb::str timings_field_{"timings"};
  const nb::str protection_{"replicas"};
  std::map<std::string, nb::object> replicas_;  // By node.
  std::map<std::string, nb::object> names_;
  std::map<std::pair<std::string, uint64_t>, nb::object> dtypes_;  // With the item size.
  std::vector<uint64_t> last_shape_;
  nb::object last_shape_tuple_;
};

VersionKey ToVersionKey(nb::handle key) {
  if (nb::isinstance<nb::str>(key)) return {std::string(ToText("a name in keys", key))};
  const bool is_pair =
      (nb::isinstance<nb::tuple>(key) || nb::isinstance<nb::list>(key)) && nb::len(key) == 2;
  if (!is_pair && !(nb::hasattr(key, "name") && nb::hasattr(key, "version"))) {
    RaiseInvalidArgument("an element of keys", key, "a name, a (name, version) or a VersionInfo");
  }
  const nb::object name = is_pair ? nb::object(key[0]) : nb::object(key.attr("name"));
  const nb::object version = is_pair ? nb::object(key[1]) : nb::object(key.attr("version"));
  return {std::string(ToText("a name in keys", name)),
          {.version = ToOptionalNumber<Version>("a version in keys", version)}};
}

bool IsRostrumError(const nb::python_error& error) {
  return error.matches(nb::module_::import_("rostrum.errors").attr("Error"));
}

nb::list GetMany(Handle<Client>& client, nb::handle keys, bool copy, bool return_errors,
                 nb::handle epoch, bool extends_timeout, nb::handle timeout) {
  if (nb::isinstance<nb::str>(keys) || !nb::isinstance<nb::iterable>(keys)) {
    RaiseInvalidArgument("keys", keys, "a list of names or (name, version) pairs");
  }
  std::vector<VersionKey> version_keys;
  std::vector<nb::object> names;
  for (const nb::handle key : keys) {
    version_keys.push_back(ToVersionKey(key));
    names.push_back(PyUnicode_CheckExact(key.ptr()) ? nb::borrow(key) : nb::object());
  }
  const GetManyOptions options{copy, ToOptionalNumber<uint64_t>("epoch", epoch), extends_timeout};
  const Duration call_timeout = ToTimeout(timeout);
  BatchExporter exporter;
  std::vector<nb::object> early_objects(version_keys.size());
  std::exception_ptr interruption;
  // The loop below repeats an export that fails with an ordinary error, and so raises that in
  // order.
  const auto export_early = [&](std::span<const size_t> indexes,
                                std::span<Result<Object>> results) {
    try {
      for (const size_t index : indexes) {
        if (!results[index].ok()) continue;
        early_objects[index] = exporter.ExportVersion(*results[index], names[index]);
        *results[index] = {};  // Freed while it is cached, and before the last batch arrives.
      }
    } catch (const nb::python_error& error) {
      if (!IsRostrumError(error)) interruption = std::current_exception();
    } catch (const std::exception&) {
      interruption = std::current_exception();
    }
  };
  const auto results = [&] {
    GilRelease release;
    return client::GetAndConsumeMany(
        *client, version_keys, options,
        [&](auto indexes, auto all_results) {
          if (!interruption) release.RunWithGil([&] { export_early(indexes, all_results); });
        },
        {call_timeout, [&] { return interruption || release.CheckSignals(); }});
  }();
  if (interruption) std::rethrow_exception(interruption);
  RaiseIfFailed(results.status());

  nb::list objects;
  for (size_t index = 0; index < results->size(); ++index) {
    const Result<Object>& result = (*results)[index];
    try {
      if (!result.ok()) RaiseError(result.status());
      objects.append(early_objects[index].is_valid()
                         ? early_objects[index]
                         : exporter.ExportVersion(*result, names[index]));
    } catch (const nb::python_error& error) {
      if (!return_errors || !IsRostrumError(error)) throw;
      objects.append(error.value());
    }
  }
  return objects;
}

Handle<VersionIterator> ListVersions(Handle<Client>& client, nb::handle pattern) {
  const std::string_view text = ToText("pattern", pattern);
  return Handle(
      RunBlocking(kNoTimeout, [&](const CallOptions&) { return client->ListVersions(text); }));
}

struct ListedPage {
  std::vector<VersionInfo> versions;
};

// Appends the page to `pages` instead of returning it, so that the exception of a signal handler
// cannot drop it. Returns whether there was one.
bool FetchPage(Handle<VersionIterator>& versions, nb::handle timeout, nb::list pages) {
  Result<std::vector<VersionInfo>> result = RunWithoutGil(
      ToTimeout(timeout), [&](const CallOptions& call) { return versions->GetNextPage(call); });
  const bool has_page = result.ok() && !result->empty();
  if (has_page) {
    const nb::error_scope keep_exception;
    pages.append(ListedPage{std::move(*result)});
  }
  RaiseIfFailed(result.status());
  return has_page;
}

nb::list ExportPage(const ListedPage& page) {
  BatchExporter exporter;
  nb::list infos;
  for (const VersionInfo& info : page.versions) infos.append(exporter.ExportVersion(info));
  return infos;
}

uint64_t RetireAll(Handle<Client>& client, nb::handle pattern, nb::handle timeout) {
  const std::string_view text = ToText("pattern", pattern);
  return RunBlocking(ToTimeout(timeout),
                     [&](const CallOptions& call) { return client->RetireAll(text, call); });
}

}  // namespace

void BindBatches(nb::module_& module) {
  const auto any = nb::arg().none();
  module.def("get_many", GetMany, any, any, any, any, any, any, any);
  module.def("list_versions", ListVersions, any, any);
  module.def("retire_all", RetireAll, any, any, any);
  nb::class_<Handle<VersionIterator>>(module, "VersionIterator")
      .def("get_epoch", [](Handle<VersionIterator>& self) { return self->GetEpoch(); })
      .def("fetch_page", FetchPage, any, any);
  nb::class_<ListedPage>(module, "VersionPage").def("export", ExportPage);
}

}  // namespace rostrum::python

#include "mpc/operation_encoding.h"

#include "common/encoding.h"
#include "mpc/vectors/tile_routing.h"

namespace tercet {
namespace {

class OperationEncoder {
 public:
  OperationEncoder(std::string& output, const CircuitNumbering& number_circuit)
      : output_(output), number_circuit_(number_circuit) {}

  void Encode(const Operation& operation) {
    EncodeAll(operation.parameters.index(), operation.operands, operation.kind,
              operation.shape.partition_count, operation.shape.row_count, operation.bit_width,
              operation.sharing.form, operation.sharing.rotation, operation.factor_pairs,
              PairRotation{operation.role_shifts});
    std::visit([this](const auto& parameters) { this->Encode(parameters); }, operation.parameters);
  }

 private:
  template <typename... Fields>
  void EncodeAll(const Fields&... fields) {
    (Encode(fields), ...);
  }

  template <typename Field>
  void Encode(const Field& field) {
    if constexpr (!std::is_empty_v<Field>) AppendVarint(output_, static_cast<uint64_t>(field));
  }
  template <typename Element>
  void Encode(const std::vector<Element>& elements) {
    Encode(elements.size());
    for (const Element& element : elements) Encode(element);
  }
  template <typename Element>
  void Encode(const std::optional<Element>& element) {
    EncodeAll(element.has_value(), element.value_or(0));
  }
  void Encode(const BigInt& value) {
    const size_t limb_count = mpz_size(value.get_mpz_t());
    EncodeAll(value < 0, limb_count);
    for (size_t i = 0; i < limb_count; ++i)
      Encode(mpz_getlimbn(value.get_mpz_t(), static_cast<mp_size_t>(i)));
  }
  void Encode(const PairRotation& rotation) { output_.append(rotation.pairs.begin(), rotation.pairs.end()); }
  void Encode(const std::shared_ptr<const CircuitSchedule>& schedule) {
    EncodeAll(schedule != nullptr, schedule ? number_circuit_(*schedule) : 0);
  }
  void Encode(const RowSegment& segment) {
    EncodeAll(segment.source, segment.count, segment.start, segment.stride, segment.repeat, segment.period,
              segment.period_stride);
  }

  void Encode(const operation::Input& input) { EncodeAll(input.input_id, input.supplier_party); }
  void Encode(const operation::Constant& constant) { Encode(*constant.values); }
  void Encode(const operation::EvaluateCircuit& circuit) { EncodeAll(circuit.schedule, circuit.hub); }
  void Encode(const operation::Linear& linear) { EncodeAll(linear.coefficients, linear.constant); }
  void Encode(const operation::ScaleRows& scale) {
    Encode(scale.factors != nullptr);
    if (scale.factors) Encode(*scale.factors);
  }
  void Encode(const operation::ToArithmetic& conversion) {
    EncodeAll(conversion.is_signed, conversion.adder);
  }
  void Encode(const operation::Rows& rows) { Encode(*rows.segments); }
  void Encode(const operation::DivideAddends& division) {
    EncodeAll(division.ring_width, division.divisor, static_cast<uint32_t>(division.exponent));
  }
  void Encode(const operation::Store& store) {
    EncodeAll(store.position, store.key->name.size());
    output_ += store.key->name;
  }
  void Encode(const operation::MaskAddends& mask) { Encode(mask.bit_party); }
  void Encode(const operation::SelectKnownCase& selection) { Encode(selection.party); }
  // A program has one seed, which its batch's log record fixes. Omitting it gives equal batches one plan
  // hash.
  void Encode(const operation::Checksums& checksums) { Encode(checksums.stream); }
  void Encode(const operation::Reshare& reshare) { Encode(reshare.has_indicators); }
  void Encode(const operation::Load& load) { Encode(load.position); }
  void Encode(const operation::Sort& sort) { EncodeAll(sort.limit, sort.tolerance, sort.offset); }
  void Encode(const operation::SampleRows& sample) { EncodeAll(sample.interval, sample.seed); }
  void Encode(const operation::Exchange& exchange) { Encode(exchange.stays_known); }
  void Encode(const operation::RouteKnownGroups& routing) {
    const RoutingSubpartitions& subpartitions = routing.subpartitions;
    EncodeAll(subpartitions.seed, subpartitions.subpartition_count, subpartitions.subpartition_rows,
              subpartitions.has_separators);
  }
  void Encode(const operation::RouteKnownTiles& routing) {
    const TileLayout& layout = *routing.layout;
    EncodeAll(layout.tile_height, layout.row_counts, layout.classes, layout.strip_counts);
  }
  void Encode(const operation::BandProducts& products) { Encode(products.tile_height); }
  void Encode(const operation::Permute& permute) { Encode(permute.is_inverse); }

  std::string& output_;
  const CircuitNumbering& number_circuit_;
};

}  // namespace

void EncodeOperation(std::string& output, const Operation& operation,
                     const CircuitNumbering& number_circuit) {
  OperationEncoder(output, number_circuit).Encode(operation);
}

}  // namespace tercet

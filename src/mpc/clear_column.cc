#include "mpc/clear_column.h"

#include <algorithm>
#include <cstring>

namespace tercet {

ClearColumn ClearColumn::MakeZeros(size_t row_count, size_t bit_width) {
  ClearColumn column{row_count, bit_width, {}};
  column.limbs.resize(row_count * column.GetLimbCount());
  return column;
}

BigInt ClearColumn::GetValue(size_t row) const {
  BigInt value;
  mpz_import(value.get_mpz_t(), GetLimbCount(), -1, sizeof(uint64_t), 0, 0, &limbs[row * GetLimbCount()]);
  mpz_fdiv_r_2exp(value.get_mpz_t(), value.get_mpz_t(), bit_width);
  return value;
}

void ClearColumn::SetValue(size_t row, const BigInt& value) {
  BigInt residue;
  mpz_fdiv_r_2exp(residue.get_mpz_t(), value.get_mpz_t(), bit_width);
  uint64_t* row_limbs = &limbs[row * GetLimbCount()];
  std::fill_n(row_limbs, GetLimbCount(), 0);
  mpz_export(row_limbs, nullptr, -1, sizeof(uint64_t), 0, 0, residue.get_mpz_t());
}

void ClearColumn::SetBytes(size_t row, std::string_view bytes, bool is_negative) {
  const size_t limb_count = GetLimbCount();
  if (limb_count == 0) return;
  uint64_t* row_limbs = &limbs[row * limb_count];
  std::fill_n(row_limbs, limb_count, is_negative ? UINT64_MAX : 0);
  std::memcpy(row_limbs, bytes.data(), std::min(bytes.size(), limb_count * sizeof(uint64_t)));
  row_limbs[limb_count - 1] &= UINT64_MAX >> (64 * limb_count - bit_width);
}

}  // namespace tercet

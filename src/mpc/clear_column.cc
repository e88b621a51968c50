#include "mpc/clear_column.h"

#include <algorithm>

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

}  // namespace tercet

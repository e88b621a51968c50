// The local step of ProgramBuilder::AddTileSelection.
#pragma once

#include "mpc/shares.h"

namespace tercet {

// This party's addend of the result, from its replicated shares of the operands.
BitPlanes SelectTiles(const BooleanShares& selectors, const BooleanShares& value);

}  // namespace tercet

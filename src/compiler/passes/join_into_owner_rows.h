// Lets an aggregate over an n:1 join use a grouping that the owner of the unique side knows, by making the
// join output that side's rows. The other side may contribute grouping columns with few values:
//
//   Aggregate(l.bank, r.parent)              Aggregate(l.bank, r.parent)
//     Join(l.key = r.key)             ->       Filter(l.key IS NOT NULL)
//       loans l                                  Join left (l.key = r.key)
//       register r                                 register r
//                                                  loans l
//
// After a left join, the group COALESCE(r.parent, l.key) splits the rows of l in three. Those that match r
// are grouped as above. Those whose key is a parent that r does not list join a second relation of r's owner,
// and are grouped together with the first. The key of any other row is no parent, so it is a group by itself.
#pragma once

#include "compiler/passes/pass_context.h"

namespace tercet {

PlanPtr JoinIntoOwnerRows(const PlanPtr& plan, PassContext& context);

}  // namespace tercet

// Returns to the catalog the entries that derive_lost_entries() has made. The caller holds all
// creation locks, and rebuilds the damaged pages afterwards: until then no scan of the catalog
// succeeds, so no layer is freed because the entry that needs it is missing.
#pragma once

#include <map>
#include <set>

#include "host/disk/catalog/name_claims.h"
#include "host/disk/repair/lost_entries.h"

namespace fencevol {

class EntryRestoration {
 public:
  // `names` has the name of every disk of the pair.
  EntryRestoration(MetadataStore& store, Catalog& catalog, NameClaims& claims,
                   std::set<std::string> names, Cancellation cancellation, RepairReport& report)
      : store_(store),
        catalog_(catalog),
        claims_(claims),
        names_(std::move(names)),
        cancellation_(std::move(cancellation)),
        report_(report) {}

  // Returns false, and changes nothing, if the caller must release its locks and try again. After
  // an interruption, the next repair derives no link that this one has rejected.
  Task<Result<bool>> restore_entries(DerivedCatalog derived);

 private:
  // These three return false as restore_entries() does.
  Task<Result<bool>> claim_name(uint64_t id, std::string& name);
  Task<Result<bool>> lock_owners(const DerivedCatalog& derived);
  Task<Result<bool>> claim_names(DerivedCatalog& derived);

  Task<Status> record_unknown_data(DerivedEntry& derived);
  Task<Status> mark_holes_lost(CatalogEntry entry);
  // Adds a disk with the name of `orphan`, and the content of its layer.
  Task<Status> clone_orphan(CatalogEntry orphan);
  Task<Status> restore_entry(DerivedEntry derived);

  MetadataStore& store_;
  Catalog& catalog_;
  NameClaims& claims_;
  std::set<std::string> names_;
  Cancellation cancellation_;
  RepairReport& report_;
  std::map<uint64_t, AdvisoryLockGuard> owner_locks_;
};

}  // namespace fencevol

// Runs a command on each pair of a cluster, and merges the results.
#pragma once

#include <set>

#include "cli/admin_client.h"
#include "cli/output.h"

namespace fencevol {

class PairSet {
 public:
  // The pairs of the configuration file, and those of View::added_targets that the file lacks.
  explicit PairSet(AdminContext context, std::span<const NodeAddress> added_targets = {});

  // Substitutes the spares that `view` has as targets. It invalidates the pair's context.
  void adopt_replacements(PairIndex pair, const View& view);

  uint32_t get_count() const { return configs_.size(); }
  // The contexts are valid until this object is moved or destroyed.
  AdminContext get_context(PairIndex pair) const;
  AdminContext get_node_context(const std::string& node_name) const;
  AdminContext get_cluster_context() const { return {*loop_, cluster_}; }

  // Runs `call(context)` for all pairs concurrently, and returns the results in their order.
  template <class Value, class Call>
  Task<std::vector<Result<Value>>> call_each_pair(Call call) const {
    return call_each_node<Value>(configs_, [this, call](const ClusterConfig& config) {
      return call(get_context(config.pair));
    });
  }

  // Returns the pairs that may have one of `names`: all, if the monitors do not answer in time.
  Task<std::set<PairIndex>> find_candidates(const std::vector<std::string>& names) const;

  // Prefixes `text` with "pair N: " if there are several pairs.
  std::string label_text(size_t index, const std::string& text) const;

  // Fails, naming each pair whose result is an error.
  template <class Value>
  Status combine_errors(const std::vector<Result<Value>>& results) const {
    Status status;
    for (size_t index = 0; index < results.size(); ++index) {
      if (!results[index]) {
        append_error(status, index, results[index].error());
      }
    }
    return status;
  }

  // Adds the numbers and concatenates the arrays of the successful `reports`, which are objects.
  // With several pairs, each array element names its own. Returns null if all have failed.
  Json merge_reports(const std::vector<Result<Json>>& reports) const;

 private:
  void append_error(Status& status, size_t index, const Error& error) const;
  void merge_value(Json& total, size_t index, const Json& value) const;

  EventLoop* loop_;
  ClusterConfig cluster_;
  std::vector<ClusterConfig> configs_;
};

// Includes the pairs that only the monitors know, if one answers.
Task<PairSet> discover_pairs(AdminContext context);

// The same for commands that call or name targets, of which spares may have replaced some.
Task<PairSet> discover_targets(AdminContext context);

// Fails if a shard of the pair does not serve for longer than a failover takes.
Task<Status> wait_until_pair_serves(AdminContext pair);

}  // namespace fencevol

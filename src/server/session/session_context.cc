#include "server/session/session_context.h"

namespace fstore {

SessionWorker::SessionWorker(SessionContext& session_context, Executor& worker_executor)
    : context(session_context),
      executor(worker_executor),
      counters(context.counters.emplace_back()),
      reads({.executor = executor,
             .engine = context.node.get_engine(),
             .fetcher = context.node.get_page_fetcher(),
             .reclaimer = context.node.get_reclaimer(),
             .memory = context.node.get_client_memory().create_reader_pool(),
             .snapshots = context.snapshots,
             .counters = counters,
             .timeouts = {context.options.snapshot_timeout, context.options.page_fetch_timeout},
             .request_freshness = [&node = context.node](TimePoint time) { node.request_freshness(time); }}),
      usage(executor,
            [&info = context.info](std::vector<TenantUsage> samples) {
              info.executor->post(
                  [&info, samples = std::move(samples)] { info.tenants.add_samples(samples, get_current_time()); });
            }),
      tenant_counter(executor, [&info = context.info](TenantCounter::Increments increments) {
        info.executor->post(
            [&info, increments = std::move(increments)] { info.tenant_totals.add_increments(increments); });
      }) {
  context.turn_schedulers.push_back(&reads.turns);
}

}  // namespace fstore

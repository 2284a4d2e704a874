package io.intervalkv.transport.proxy;

import io.intervalkv.protocol.flow.DelayController;
import io.intervalkv.protocol.flow.IterationSampler;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.protocol.runtime.FlowControlSettings;

/**
 * The admission threshold of one loop of a proxy, whose delay neither a node nor a session can
 * measure. Confined to the loop. See docs/flow-control.md.
 */
final class ProxyLoad {
  private final DelayController controller =
      new DelayController(2 * FlowControlSettings.DEFAULT.loopDelayNanos());
  private final IterationSampler sampler;

  ProxyLoad(EventLoop loop) {
    sampler =
        new IterationSampler(
            loop,
            (iterationNanos, elapsedNanos, minPriority) -> {
              controller.addSample(iterationNanos, elapsedNanos, minPriority);
              return controller.getThreshold() > 0;
            });
  }

  void recordRequest(int priority) {
    sampler.countRequest(priority);
  }

  int getAdmissionThreshold() {
    return controller.getThreshold();
  }
}

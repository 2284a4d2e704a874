package io.intervalkv.transport.proxy;

import io.intervalkv.protocol.flow.IterationSampler;
import io.intervalkv.protocol.flow.LoopThrottle;
import io.intervalkv.protocol.flow.ThresholdSource;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.protocol.runtime.FlowControlSettings;

/**
 * The admission threshold of one loop of a proxy, whose delay neither a node nor a session can
 * measure. Confined to the loop. See docs/flow-control.md.
 */
final class ProxyLoad {
  private final LoopThrottle throttle =
      new LoopThrottle(2 * FlowControlSettings.DEFAULT.loopDelayNanos());
  private final IterationSampler sampler;

  ProxyLoad(EventLoop loop) {
    sampler =
        new IterationSampler(
            loop,
            sample -> {
              throttle.addSample(sample.iterationNanos(), sample.stallNanos(), sample);
              return throttle.getThreshold() > 0;
            });
  }

  void recordRequest(int priority) {
    sampler.countRequest(priority);
  }

  int getAdmissionThreshold() {
    return ThresholdSource.PROXY.markThreshold(throttle.getThreshold());
  }
}

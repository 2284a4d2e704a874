package io.intervalkv.storage.state;

import io.intervalkv.protocol.message.ScannedRow;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A result of {@link ShardState#preloadRows}.
 *
 * @param nextPosition the argument for the next page; null after the last page
 */
public record PreloadPage(List<ScannedRow> rows, byte @Nullable [] nextPosition) {}

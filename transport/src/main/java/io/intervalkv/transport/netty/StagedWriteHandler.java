package io.intervalkv.transport.netty;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.FileRegion;
import io.netty.util.AbstractReferenceCounted;
import java.io.IOException;
import java.nio.channels.WritableByteChannel;

/**
 * Passes the writes of a pipeline through a {@link StagingBuffer}. Netty hands a {@link ByteBuf} to
 * the JDK as it is, but lets a {@link FileRegion} write itself.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The caller has the promise.
final class StagedWriteHandler extends ChannelOutboundHandlerAdapter {
  private final StagingBuffer stagingBuffer;

  StagedWriteHandler(StagingBuffer stagingBuffer) {
    this.stagingBuffer = stagingBuffer;
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    context.write(new Region((ByteBuf) message), promise);
  }

  private final class Region extends AbstractReferenceCounted implements FileRegion {
    private final ByteBuf bytes;
    private final int length;

    Region(ByteBuf bytes) {
      this.bytes = bytes;
      this.length = bytes.readableBytes();
    }

    /** Netty passes {@link #transferred} as the {@code position}. */
    @Override
    public long transferTo(WritableByteChannel channel, long position) throws IOException {
      int writtenBytes = stagingBuffer.writeBytes(channel, bytes.nioBuffer());
      bytes.skipBytes(writtenBytes);
      return writtenBytes;
    }

    @Override
    public long position() {
      return 0;
    }

    @Override
    public long count() {
      return length;
    }

    @Override
    public long transferred() {
      return count() - bytes.readableBytes();
    }

    @Override
    @Deprecated
    @SuppressWarnings("InlineMeSuggester") // Netty's interface requires it.
    public long transfered() {
      return transferred();
    }

    @Override
    protected void deallocate() {
      bytes.release();
    }

    @Override
    public Region retain() {
      return (Region) super.retain();
    }

    @Override
    public Region retain(int increment) {
      return (Region) super.retain(increment);
    }

    @Override
    public Region touch() {
      return this;
    }

    @Override
    public Region touch(Object hint) {
      return this;
    }
  }
}

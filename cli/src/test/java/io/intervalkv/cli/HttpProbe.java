package io.intervalkv.cli;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;

/** Sends GET requests to the monitoring listener of a local node. */
public final class HttpProbe {
  /** The status code is 0 if the node did not answer. */
  public record Response(int statusCode, String body) {}

  private static final HttpClient CLIENT = HttpClient.newHttpClient();

  private HttpProbe() {}

  /** Uses the default address of a node that listens on {@code nodePort}. */
  static Response fetchPath(int nodePort, String path) {
    return fetchUri(CLIENT, "http://127.0.0.1:" + (nodePort + 1000) + path);
  }

  public static Response fetchUri(HttpClient client, String uri) {
    try {
      HttpResponse<String> response =
          client.send(
              HttpRequest.newBuilder(URI.create(uri)).timeout(Duration.ofSeconds(30)).build(),
              HttpResponse.BodyHandlers.ofString());
      return new Response(response.statusCode(), response.body());
    } catch (IOException exception) {
      return new Response(0, exception.toString());
    } catch (InterruptedException exception) {
      throw new AssertionError(exception);
    }
  }
}

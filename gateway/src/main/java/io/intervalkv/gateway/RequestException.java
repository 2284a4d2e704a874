package io.intervalkv.gateway;

import io.intervalkv.gateway.v1.Error.Code;

/** The gateway itself ends a call. */
final class RequestException extends RuntimeException {
  private final Code code;

  RequestException(Code code, String message) {
    super(message, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
    this.code = code;
  }

  /** Returns the exception that stops the work of a call after its last response. */
  static RequestException createEndedException() {
    return new RequestException(Code.FAILED, "the call has ended");
  }

  Code getCode() {
    return code;
  }
}

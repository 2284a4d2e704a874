package io.intervalkv.client;

/**
 * The session's certificate lacks a role or a grant, or is revoked. The call has written nothing,
 * and a retry fails until an administrator changes that.
 */
public final class PermissionDeniedException extends DatabaseException {
  public PermissionDeniedException(String message) {
    super(message);
  }
}

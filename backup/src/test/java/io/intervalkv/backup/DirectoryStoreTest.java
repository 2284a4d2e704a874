package io.intervalkv.backup;

class DirectoryStoreTest extends StoreContract {
  @Override
  ObjectStore openStore() {
    return ObjectStore.openStore(directory.resolve("backup").toString());
  }
}

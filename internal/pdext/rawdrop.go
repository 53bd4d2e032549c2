package pdext

// RawDropSource is the request_source by which `meridian raw drop` marks its deletions. The mark
// keeps an application's raw deletion from being served by mistake, and is no credential.
const RawDropSource = "meridian raw drop"

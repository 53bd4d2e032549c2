// Package safety holds only tests. Each plays one scripted attack or disaster against a cluster of
// real processes: a stolen certificate, a cloned or rolled-back disk, or a recovery command at the
// worst moment. It then checks that no client got a wrong answer, and that no data was lost.
//
// Some tests are named after the bug that they reproduce, such as TestOneGatewayStarvesAllOthers.
// Such a test passes when that does not happen.
package safety

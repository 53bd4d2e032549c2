// Package regroup tests a power cut of the whole group on a network whose links can be impaired.
package regroup

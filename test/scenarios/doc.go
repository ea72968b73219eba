// Package scenarios runs the scripts in testdata against several whole sites in one process, on
// in-memory disks and a fake clock. Each script runs with and without a sequencer.
//
// A line "# title" starts a scenario with a new bucket and the sites A, B and C. Lines that start
// with "//" are comments. Every other line is
//
//	[actor] command argument... [=> expected result]
//
// An actor is a site ("B", for its client "user"), a client ("B.scanner"), that client with a new GUID
// ("B.scanner.2") and also a new address ("B.scanner.2.vpn"), or in another office ("C.scanner@B").
// A command without "=>" must succeed. "repeat N line" runs line N times
// with $i replaced. The content "name*N" stands for N pseudo-random bytes, and "a+b" for a
// concatenation. The tables in commands_test.go list the commands.
package scenarios

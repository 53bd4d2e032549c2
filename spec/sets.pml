/* Sets of members are bit masks. N, a switch, is the number of members. */

#define ALL ((1 << N) - 1)
#define BIT(i) (1 << (i))
#define HAS(set, i) ((set) >> (i) & 1)
/* The constant is a table of the number of bits in each value from 0 to 7. */
#define COUNT3(set) (59796 >> 2 * ((set) & 7) & 3)
#define COUNT(set) (COUNT3(set) + COUNT3((set) >> 3))
#define IS_MAJORITY(set, of) (2 * COUNT((set) & (of)) > COUNT(of))
#define COVERS(set, part) (((part) & ~(set)) == 0)
#define MAX(a, b) ((a) > (b) -> (a) : (b))

/* FOR_RANGE(n, step) offers step(0) to step(n - 1) as the options of an if or a do. */
#define FOR_1(step) :: step(0)
#define FOR_2(step) FOR_1(step) :: step(1)
#define FOR_3(step) FOR_2(step) :: step(2)
#define FOR_4(step) FOR_3(step) :: step(3)
#define FOR_5(step) FOR_4(step) :: step(4)
#define FOR_6(step) FOR_5(step) :: step(5)
#define FOR_LITERAL(n, step) FOR_##n(step)
#define FOR_RANGE(n, step) FOR_LITERAL(n, step)
#define FOR_ANY(step) FOR_RANGE(N, step)

/* WHEN is the if without an else that Promela lacks. Spin cannot compile a loop that ends where a
   d_step begins or ends, which is why a skip follows some of them. */
#define WHEN(condition) if :: (condition) ->
#define END :: else fi

/* REQUIRE asserts a condition under a name, which the .checks files expect when it fails. */
#define REQUIRE(name, condition) name = (condition); assert(name); name = true

package io.xalog.spring.comparison;

/** Runs the comparison with this module's versions of Spring and Hibernate. */
class SpringBoot4ComparisonTest extends JpaComparisonTest {
    @Override
    String getExpectedBootVersionPrefix() {
        return "4.";
    }
}
